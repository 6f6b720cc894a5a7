"""Buckets and links for browsers: an S3 server for the driver, and the rules for both."""
import hashlib, json, os, subprocess, urllib.parse, urllib.request
from xml.etree import ElementTree

from newer import result

PORT, KEY = 9100, "promise-check"  # in the rig's own network namespace
URL = f"http://127.0.0.1:{PORT}"
ENV = {"AWS_ENDPOINT_URL": URL, "AWS_ACCESS_KEY_ID": KEY, "AWS_SECRET_ACCESS_KEY": KEY, "AWS_REGION": "us-east-1", "AWS_EC2_METADATA_DISABLED": "true",
       "AWS_CONFIG_FILE": os.devnull, "AWS_SHARED_CREDENTIALS_FILE": os.devnull, "NO_PROXY": f"127.0.0.1:{PORT}"}  # lag.py carries only tunnels


class Bucket:
    """One bucket of MinIO. The driver reads and writes it with no keys, and with none of baton's code."""

    def __init__(self, root):
        settings = {"MINIO_ROOT_USER": KEY, "MINIO_ROOT_PASSWORD": KEY, "MINIO_UPDATE": "off", "MINIO_CALLHOME_ENABLE": "off", "MINIO_BROWSER": "off", "MINIO_CI_CD": "on"}
        self.server = subprocess.Popen(["minio", "server", "--quiet", "--certs-dir", root + "/certs", "--address", f"127.0.0.1:{PORT}", root + "/s3"],
                                       env={**os.environ, **settings}, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        policy = {"Version": "2012-10-17", "Statement": [{"Effect": "Allow", "Principal": "*", "Action": "s3:*", "Resource": ["arn:aws:s3:::rig", "arn:aws:s3:::rig/*"]}]}
        for query, body in ("", ""), ("?policy=", json.dumps(policy)):
            subprocess.run(["curl", "-fs", "--retry", "30", "--retry-delay", "1", "--retry-all-errors", "-X", "PUT", "--aws-sigv4", "aws:amz:us-east-1:s3", "-u", f"{KEY}:{KEY}",
                            "-H", "x-amz-content-sha256: " + hashlib.sha256(body.encode()).hexdigest(), "--data-binary", body, f"{URL}/rig{query}"], check=True)
        os.environ.update(ENV)

    @staticmethod
    def call(key, query="", data=None):
        request = urllib.request.Request(f"{URL}/rig/{urllib.parse.quote(key)}{query}", data, {"Content-Type": "application/octet-stream"}, method="GET" if data is None else "PUT")
        with urllib.request.urlopen(request) as answer:
            return answer.read()

    def store(self, folder, prefix):
        """Copies a folder into the bucket, and returns its address there."""
        for below, _, names in os.walk(folder):
            for name in names:
                with open(f"{below}/{name}", "rb") as file:
                    self.call(f"{prefix}/{os.path.relpath(file.name, folder)}", data=file.read())
        return f"s3://rig/{prefix}/"

    def tree(self, address):
        """Is like cluster.tree, for a prefix."""
        prefix = address.removeprefix("s3://rig/") + "/"
        keys = [key.text for key in ElementTree.fromstring(self.call("", "?list-type=2&prefix=" + urllib.parse.quote(prefix))).iterfind(".//{*}Key")]
        return {key.removeprefix(prefix): hashlib.sha1(self.call(key)).hexdigest()[:12] for key in keys if not key.endswith("/")} or None


class BrowserRules:
    def browsers(self, d):
        page = d.story.get("page")
        for link in (result(d.sent) or {}).get("links") or []:
            self.need("WB1 a link opens on the sender's page, and on no other", link.get("page") == page and link["link"].startswith(f"{page}#" if page else "baton-link-"), d.sent)
        signers = {op.get("browser", False) for op in d.ops if op["cmd"] == "receive" and op["link"] == "L" and result(op)}
        for v in d.views:
            for who, line in v.lines.items():
                self.need("WB1 the record has the sender's page, and no other", line.get("page") == (page if who == "L" else None), v.op, who)
                if line.get("owner") and who == "L" and signers:
                    self.need("WB2 the record says whether a browser has used a link", signers == {line.get("browser", False)}, v.op)
                elif line.get("browser"):
                    self.need("WB2 only a browser's link is marked", any(op.get("browser") and op["link"] == who and op["t0"] < v.t1 for op in d.ops), v.op, who)
