"""On one host, a directory node's `node.toml` is made root:swarmpost with mode 640, so that the node can read its settings and not
change them. The node restarts and serves. `fleet plan`, `apply` and `backup` must go on working (FL2, FL13), as they did in 0.7.0.
Control: the same owner, with mode 644."""

from fleet_kit import NODES, apply, create, error, healthy, hosts

from local_network import CONTROL, ROOT, verdict

fleet = hosts.smallest()
create(fleet)
host = next(host for host in fleet if "directory" in host.more)
settings = f"{NODES}/directory-1/node.toml"
host.sh(f"chown root:swarmpost {settings} && chmod {644 if CONTROL else 640} {settings}")
host.sh("systemctl restart swarmpost@directory-1")
healthy()
host.sh(f"chown root:swarmpost {settings}")
results = hosts.fleet("plan"), apply("--wait", "60s"), hosts.fleet("backup", ROOT / "backup")
codes = [result.code for result in results]
verdict(
    codes == [0, 0, 0],
    f"the network is healthy; plan, apply and backup exit with {codes}. {error(results[1]) * any(codes)}",
)
