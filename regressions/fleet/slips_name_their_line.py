"""An address that is not the machine's, a port that is in use, a size of nothing and a lost heading each stop
`fleet apply` before it changes anything, and the message names the line."""

import hosts
from hosts import INVENTORY, expect, refused

from local_network import NET, verdict

fleet = hosts.smallest()


def slip(right: str, wrong: str) -> None:
    hosts.write(fleet)
    INVENTORY.write_text(INVENTORY.read_text().replace(right, wrong, 1))


def try_slips() -> None:
    slip('"10.0.1.3"', '"10.0.1.33", ssh = "10.0.1.3"')
    refused(2, "line 6: the machine at 10.0.1.3 does not have the address 10.0.1.33. It has 10.0.1.3", fleet)
    slip('"10.0.1.3"', '"10.0.1.3", port = 22')
    refused(2, "line 6: another program on a-read-3 listens on port 22", fleet)
    slip("expect_nodes = 6", "expect_nodes = 0")
    refused(2, "line 1: `expect_nodes` is 1 to", fleet)


try_slips()
slip("expect_nodes = 6", "expect_nodes = 1")
refused(2, "line 1: a network can have 4 times `expect_nodes` at most", fleet)
expect(not (NET / "operator.key").exists(), "a network was made")
slip("[site.b]", "")
sites = hosts.fleet("plan").must().lines("plan")[0].get("sites")
expect(sites == [{"site": "a", "hosts": 8}, {"site": "c", "hosts": 4}], f"the plan shows the sites {sites}")

hosts.write(fleet)
hosts.apply()
try_slips()
slip("[site.b]", "# [site.b]")
refused(3, "The site b has no heading above line 10, so its hosts would count as part of a", fleet)
hosts.write(fleet)
expect(not (left := hosts.changes()), f"a refused file has left something to undo: {left}")

# A site that only gets another name is no slip, and nor is a node that takes its own port on more addresses.
fleet[2].sh("ip address add 10.0.1.103/16 dev lan")
fleet[2].more = ', public = "10.0.1.103"'
slip("[site.b]", "[site.bukavu]")
hosts.apply()
verdict(True, "every slip was refused with its line")
