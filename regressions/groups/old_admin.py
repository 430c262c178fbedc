"""An admin on 0.5.0 changes a group after a member's sign-out, and another member posts."""

import os

import local_network as kit
from linked_kit import linked, settle
from local_network import CONTROL, Worker, need, up, verdict
from teams import change, sync


def check(removes: bool, by_admin: bool = False) -> None:
    need(os.environ.get("SWARMPOST_0_5"), "$SWARMPOST_0_5 is not set")
    present, old = kit.PROGRAM, os.environ["SWARMPOST_0_5"]
    up()
    owner, poster, other = Worker(), Worker(), Worker()
    kit.PROGRAM = old
    admin = Worker()
    change(admin, "create", "team", owner.address, poster.address, other.address)
    if by_admin:
        change(admin, "admin", "add", "team", poster.address)
    kit.PROGRAM = present
    for member in owner, poster:
        member("contact", "add", "admin", admin.address).must()
    sync(owner, poster)
    thief = linked(owner)
    need(poster.send("team", "hello"), "the first post was not saved")
    settle(thief)
    need("hello" in thief.fetch(), "the second device reads nothing")

    owner("sign-out").must()
    kit.PROGRAM = old
    if not CONTROL:
        change(admin, *(["remove", "team", other.address] if removes else ["rename", "team", "crew"]))
    kit.PROGRAM = present
    post = poster("send", "team", "secret", "--wait", "--timeout", 15)
    thief.fetch()
    kit.PROGRAM = old
    sync(admin)
    kit.PROGRAM = present
    sync(poster)
    need("secret" in owner.fetch(), "the post never went")
    verdict("secret" not in thief.fetch(), f"the post exits {post.code}; the signed-out device has {thief.shown}")
