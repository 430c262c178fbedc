"""A file that is asked for with a proxy set never comes round it. Promise: L8. Control: no follower runs without the proxy."""

import os
import socket

from device_kit import Listener, finish, start
from local_network import CONTROL, ROOT, Worker, need, up, verdict, within

up()
worker, friend = Worker(), Worker()
worker("low-data", "on").must()
(ROOT / "survey").write_bytes(os.urandom(100_000))
friend("send", worker.address, "survey", "--file", ROOT / "survey", "--wait").must()
follower = Listener(worker, "fetch", "--follow")
need(within(30, lambda: follower.out), "the follower never worked")
if CONTROL:
    follower.stop()
down = socket.socket()
down.bind(("127.0.0.1", 0))
env = {"https_proxy": f"socks5://127.0.0.1:{down.getsockname()[1]}", "no_proxy": "", "NO_PROXY": ""}
saved = finish(start(worker, "save", follower.out[0]["row"], "--timeout", 10, env=env))
verdict(saved.code != 0, f"with its proxy down `save` exits {saved.code}")
