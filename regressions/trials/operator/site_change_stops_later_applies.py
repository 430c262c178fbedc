"""A site is renamed in the inventory, and that is applied (FL11). Later a relay there is given `more_addresses` in its
`node.toml`, which `fleet apply` keeps (FL10), and is restarted. `fleet apply` must admit its new card, and go on working
(FL2). Control: the site is not renamed."""

from fleet_kit import NODES, apply, create, error, hosts

from local_network import CONTROL, need, verdict

fleet = hosts.smallest()
create(fleet)
relay = fleet[-1]
for host in fleet * (not CONTROL):
    host.site = host.site.replace("c", "amman")
hosts.write(fleet)
need(apply("--wait", "60s").code == 0, "the site was not renamed")

relay.sh("ip address add 10.0.3.104/16 dev lan")
settings = 'more_addresses = ["10.0.3.104:7400"]\\nlisten = "0.0.0.0:7400"'
relay.sh(f"sed -i '1i {settings}' {NODES}/relay-1/node.toml && systemctl restart swarmpost@relay-1")
applied = apply("--wait", "60s")
left = [change["text"] for change in hosts.changes()]
verdict(
    applied.code == 0 and not left,
    f"apply exits with {applied.code}; still to do: {left}. {error(applied) * bool(applied.code)}",
)
