"""proxy.py ALLOWED DELAY: an office's proxy, on a port that it prints. It connects only to loopback, and only to
ALLOWED unless that is empty. It holds each answer up for DELAY seconds."""
import socket
import sys
import threading
import time

allowed, delay = sys.argv[1], float(sys.argv[2])


def pump(source, sink, delay):
    try:
        while data := source.recv(1 << 20):
            time.sleep(delay)
            sink.sendall(data)
        sink.shutdown(socket.SHUT_WR)
    except OSError:
        pass


def serve(near):
    head = b""
    while not head.endswith(b"\r\n\r\n") and (byte := near.recv(1)):
        head += byte
    to = head.split()[1].decode()
    if allowed and to != allowed:
        near.sendall(b"HTTP/1.1 403 Forbidden\r\nContent-Length: 0\r\n\r\n")
        return near.close()
    far = socket.create_connection(("127.0.0.1", int(to.rsplit(":", 1)[1])))
    near.sendall(b"HTTP/1.1 200 OK\r\n\r\n")
    threading.Thread(target=pump, args=(far, near, delay), daemon=True).start()
    pump(near, far, 0)


server = socket.create_server(("127.0.0.1", 0), backlog=512)
print(server.getsockname()[1], flush=True)
while True:
    threading.Thread(target=serve, args=(server.accept()[0],), daemon=True).start()
