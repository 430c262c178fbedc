"""A command with a working link sends, though a follower on that home can only read: its proxy's password has changed, so
the tunnel that is open goes on, and new ones are refused. Promises: W3, W5, W28. Control: the proxy takes new tunnels."""

import socket

from device_kit import Link, Listener, finish, start
from local_network import CONTROL, Worker, need, up, verdict, within


class Proxy(Link):
    is_refusing = False

    def __init__(self) -> None:
        self.tunnels: set[socket.socket] = set()
        super().__init__()

    def _serve(self, near: socket.socket) -> None:
        if self.is_refusing:
            near.recv(4096)
            near.sendall(b"HTTP/1.1 407 Proxy Authentication Required\r\n\r\n")
            return near.close()
        self.tunnels.add(near)
        super()._serve(near)
        self.tunnels.remove(near)


up()
worker, friend, proxy = Worker(), Worker(), Proxy()
follower = Listener(worker, "fetch", "--follow", env=proxy.env)
need(friend.send(worker.address, "hello", 60) and within(30, follower.texts), "the follower never worked")
within(5, lambda: len(proxy.tunnels) > 1)
need(within(200, lambda: len(proxy.tunnels) == 1), "the follower never closed its idle send link")
proxy.is_refusing = not CONTROL
sent = finish(start(worker, "send", friend.address, "help", "--urgent", "--wait", "--timeout", 40, env=Link().env))
if sent.code:
    sync = worker("sync", "--timeout", 15)
    print(f"sync exits {sync.code}: {sync.err}", worker("doctor").out, sep="")
    need(friend.send(worker.address, "again", 60) and within(30, lambda: "again" in follower.texts()), "no reads")
    follower.stop()
    need(worker("sync").code == 0, "it does not go without the follower either")
verdict(sent.code == 0, f"with a working proxy of its own, `send --urgent --wait` exits {sent.code}")
