"""Mail that is sent with a proxy set never goes round it, though a follower on that home has the same proxy switched off
by `no_proxy=*`. Promise: L8; the `send` itself has no exemption. Control: the follower has no such variables at all."""

import socket

from device_kit import Listener, finish, start
from local_network import CONTROL, Worker, need, up, verdict, within

up()
worker, friend = Worker(), Worker()
down = socket.socket()
down.bind(("127.0.0.1", 0))
env = {"https_proxy": f"socks5://127.0.0.1:{down.getsockname()[1]}", "no_proxy": "", "NO_PROXY": ""}
follower = Listener(worker, "fetch", "--follow", env={} if CONTROL else {**env, "no_proxy": "*"})
need(friend.send(worker.address, "hello", 60) and within(30, follower.texts), "the follower never worked")
sent = finish(start(worker, "send", friend.address, "only by the proxy", "--wait", "--timeout", 10, env=env))
got = friend.fetch()
verdict(not got, f"with its proxy down `send --wait` exits {sent.code}, and the friend has {got}")
