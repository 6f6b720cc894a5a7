"""Drives `baton ui` through the calls that its page makes."""
import urllib.request

from net import *


class Page:
    def __init__(self, net, user):
        ui = net.start(user, "ui", "--json")

        def said():
            return os.pread(ui.out["stdout"].fileno(), 4096, 0).decode()
        until(lambda: "\n" in said(), 60, "no page")
        self.base, key = json.loads(said().splitlines()[0])["url"].split("#key=")
        self.token = ""
        self.token = self.api("session", {"key": key})["token"]

    def api(self, path, body=None):
        data = None if body is None else json.dumps(body).encode()
        request = urllib.request.Request(self.base + "api/" + path, data, {"Authorization": "Bearer " + self.token})
        try:
            return json.load(urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=60))
        except urllib.error.HTTPError as e:
            return json.load(e)

    def row(self, number):
        return next(t for t in self.api("transfers")["transfers"] if t["number"] == number)
