#!/usr/bin/env python3
# LE1, BU9: a download that runs delays --expires, and a bucket's 5xx are retried without end.
# Bob receives into a bucket, and --expires passes. Then his S3 server answers 503 for longer than a lease. His receive fills its buffers, and retries.
# Expected: the data is kept, as when a receive waits for a relay or for a lock on its folder, and Bob signs once the server is back.
# CONTROL=1 keeps the server well.
from prelude import *

KEY, PORT = "bugs-key-and-secret", 9100
os.mkdir("s3")
subprocess.run(["mount", "-t", "tmpfs", "s3", "s3"], check=True)  # so that a busy disk stalls no request
subprocess.Popen(["minio", "server", "--quiet", "--certs-dir", work + "/certs", "--address", f"127.0.0.1:{PORT}", work + "/s3"], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL,
                 env=ENV | {"MINIO_ROOT_USER": KEY, "MINIO_ROOT_PASSWORD": KEY, "MINIO_UPDATE": "off", "MINIO_CALLHOME_ENABLE": "off", "MINIO_BROWSER": "off", "MINIO_CI_CD": "on"})
nodes = up("--relays", "3", "--time-scale", "60")  # nodes hold the data for 45 s after a report
subprocess.run(["curl", "-fs", "--noproxy", "*", "--retry", "90", "--retry-delay", "1", "--retry-all-errors", "-X", "PUT", "--aws-sigv4", "aws:amz:us-east-1:s3", "-u", f"{KEY}:{KEY}",
                "-H", "x-amz-content-sha256: UNSIGNED-PAYLOAD", f"http://127.0.0.1:{PORT}/post"], check=True)
down = threading.Event()


def front(near):
    """Passes requests on to the S3 server, or answers 503."""
    with socket.create_connection(("127.0.0.1", PORT)) as far:
        def answers():
            try:
                while data := far.recv(1 << 16):
                    near.sendall(data)
                near.shutdown(socket.SHUT_RDWR)
            except OSError:
                pass
        threading.Thread(target=answers, daemon=True).start()
        while data := near.recv(1 << 16):
            if down.is_set():
                return near.sendall(b"HTTP/1.1 503 Service Unavailable\r\nContent-Length: 0\r\nConnection: close\r\n\r\n")
            far.sendall(data)


ENV.update(AWS_ENDPOINT_URL=f"http://127.0.0.1:{serve(front)}", AWS_ACCESS_KEY_ID=KEY, AWS_SECRET_ACCESS_KEY=KEY, AWS_REGION="us-east-1",
           AWS_EC2_METADATA_DISABLED="true", AWS_CONFIG_FILE=os.devnull, AWS_SHARED_CREDENTIALS_FILE=os.devnull)
os.mkdir("reel")
for i in range(30):
    with open(f"reel/{i:03}.dpx", "wb") as file:
        file.write(os.urandom(1_000_000))
delivery = baton("alice", "send", "reel", "--to", "bob", "--timeout", "5m").last["delivery"]
status = lambda: baton("alice", "status", delivery).last
bob = start("bob", "receive", delivery, "--out", "s3://post/in/", "--limit", "1MB")
assert within(90, lambda: os.path.isdir("s3/post/in/reel") and len(os.listdir("s3/post/in/reel")) >= 2), open("log").read()  # objects are arriving
baton("alice", "expire", delivery, "--expires", "1s")
if not CONTROL:
    down.set()
began = time.time()
within(120, lambda: time.sleep(2) or status()["released"] or bob.poll() is not None)
during, running, took = status(), bob.poll() is None, time.time() - began
down.clear()
code = bob.wait(300)
print(open("log").read()[-1500:])
if code == 0:
    end(0, "right: the data was kept, and Bob has signed")
assert during["released"] and running, during
end(1, f"BUG: {took:.0f} s into the outage the delivery was {during['state']} and deleted under Bob's running receive, which then exited {code}")
