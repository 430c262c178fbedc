"""Mail that is sent with a proxy set never goes round it. Promise: L8. Control: no follower runs without the proxy."""

import socket

from device_kit import Listener, finish, start
from local_network import CONTROL, Worker, need, up, verdict, within

up()
worker, friend = Worker(), Worker()
if not CONTROL:
    follower = Listener(worker, "fetch", "--follow")
    need(friend.send(worker.address, "hello") and within(10, follower.texts), "the follower never worked")
down = socket.socket()
down.bind(("127.0.0.1", 0))
env = {"https_proxy": f"socks5://127.0.0.1:{down.getsockname()[1]}", "no_proxy": "", "NO_PROXY": ""}
sent = finish(start(worker, "send", friend.address, "only by the proxy", "--wait", "--timeout", 8, env=env))
got = friend.fetch()
verdict(not got, f"with its proxy down `send --wait` exits {sent.code}, and the friend has {got}")
