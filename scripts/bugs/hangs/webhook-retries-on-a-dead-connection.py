#!/usr/bin/env python3
# Promises U14 and U18 (docs/scripting.md, A webhook): a post that gets no answer in 30 s is retried, and the hook gets each event.
# An https server speaks HTTP/2. The worker that has baton's connection hangs; the server answers every new connection at once.
# Right: the retry after 30 s arrives, as it does if the server speaks HTTP/1.1 (CONTROL=1). WAIT=seconds; needs openssl.
import ssl
from prelude import *
def send(name, *flags):
    open(name, "w").write(name)
    return json.loads(must("alice", "send", name, "--to", "bob", "--json", *flags).splitlines()[-1])["delivery"]
up("--relays", "4")

subprocess.run("openssl req -x509 -newkey rsa:2048 -nodes -keyout key.pem -out cert.pem -subj /CN=mock -addext subjectAltName=IP:127.0.0.1".split(), check=True, capture_output=True)
ENV["SSL_CERT_FILE"] = work + "/cert.pem"
tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
tls.load_cert_chain("cert.pem", "key.pem"); tls.set_alpn_protocols(["http/1.1" if CONTROL else "h2"])
posts, connections = [], []
def http1(conn, data):
    while head := b"".join(iter(lambda: data.readline() or b"\r\n", b"\r\n")):
        body = data.read(int(head.split(b"Content-Length:")[1].split()[0]))
        conn.sendall(b"HTTP/1.1 200 OK\r\nContent-Length: 0\r\n\r\n")
        yield body
def http2(conn, data):
    data.read(24); conn.sendall(b"\0\0\0\4\0\0\0\0\0"); body = b""
    while head := data.read(9):
        payload, kind, last = data.read(int.from_bytes(head[:3], "big")), head[3], head[4] & 1
        if kind == 4 and not last: conn.sendall(b"\0\0\0\4\1\0\0\0\0")  # acknowledges SETTINGS
        if kind == 0: body += payload
        if kind == 0 and last:
            conn.sendall(b"\0\0\1\1\5" + head[5:] + b"\x88")  # status 200
            yield body
            body = b""
def session(raw):
    conn = tls.wrap_socket(raw, server_side=True); connections.append(conn)
    for body in (http1 if CONTROL else http2)(conn, conn.makefile("rb")):
        posts.append(json.loads(body))
        if conn is connections[0]: time.sleep(1e6)
start("alice", "watch", "--sent", "--every", "1s", "--webhook", f"https://127.0.0.1:{serve(session)}/hook")
send("reel1")
if not within(30, lambda: posts): end(2, "the first event did not come: " + open("log").read())
second, began = send("reel2"), time.time()
came = within(int(os.environ.get("WAIT", 110)), lambda: any(post["delivery"] == second for post in posts))
print(open("log").read())
end(0 if came else 1, f"the second event {'came' if came else 'has not come'} after {time.time() - began:.0f} s; baton made {len(connections)} connections")
