#!/usr/bin/env python3
# Plain use. On the page a send is stopped at about a fifth, and resumed. Its row at once says that all bytes are uploaded, and stays so for the rest of the upload.
# Right: it does not show 100% while over half of the time is still to go, as with no stop (CONTROL=1).
import json, os, shutil, subprocess as sp, sys, tempfile, time, urllib.request, atexit
B, W, CONTROL = os.environ['BATON'], tempfile.mkdtemp(), os.environ.get('CONTROL') == '1'
def bad(why): print('setup failed:', why); sys.exit(2)
def home(who): return dict(os.environ, BATON_HOME=f'{W}/net/users/{who}')
def cli(who, *args): return sp.run([B, *args], env=home(who), capture_output=True, text=True)
started = []
@atexit.register
def end():
    for p in started: p.kill()
    sp.run([B, 'dev', 'down', '--dir', W + '/net'], capture_output=True); shutil.rmtree(W, ignore_errors=True)
if sp.run([B, 'dev', 'up', '--dir', W + '/net', '--relays', '4', '--users', 'alice,bob,carol,dave'], capture_output=True).returncode: bad('no network')
opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
class Page:
    def __init__(s, who):
        s.ui = sp.Popen([B, 'ui', '--json'], env=home(who), stdout=sp.PIPE, stderr=sp.DEVNULL, text=True); started.append(s.ui)
        s.base, key = json.loads(s.ui.stdout.readline())['url'].split('#key='); s.token = ''
        s.token = s.api('session', {'key': key})['token']
    def api(s, path, body=None):
        data = None if body is None else json.dumps(body).encode()
        try: return json.load(opener.open(urllib.request.Request(s.base + 'api/' + path, data, {'Authorization': 'Bearer ' + s.token}), timeout=30))
        except urllib.error.HTTPError as e: return json.load(e)
    def rows(s): return s.api('transfers')['transfers']
    def until(s, number, good):
        for _ in range(3000):
            row = next((t for t in s.rows() if t['number'] == number), None)
            if row is None or good(row): return row
            time.sleep(.02)
        bad(row)
    def over(s, number): return s.until(number, lambda t: t['state'] not in ('running', 'queued'))
    def stop(s, number): s.api(f'transfers/{number}/stop', {}); return s.over(number)
p = Page('alice'); size = int(os.environ.get('MB', 24)) * 1000000; open(W + '/master', 'wb').write(os.urandom(size))
number = p.api('send', {'places': [{'text': W + '/master'}], 'keep': 86400, 'copies': 3, 'to': {'people': ['bob']}, 'limit': f'{size // 25000}kB'})['number']
if not CONTROL:
    p.until(number, lambda t: t['phase'] == 'uploading' and t['done'] > size / 6)
    if p.stop(number)['state'] != 'stopped': bad('too quick')
    p.api(f'transfers/{number}/resume', {})
began = time.time(); p.until(number, lambda t: t['state'] == 'done' or t['phase'] == 'uploading' and t['done'] == t['total']); full = time.time() - began
if p.over(number)['state'] != 'done': bad('the send')
took = time.time() - began; print(f'the upload took {took:.0f} s, and showed 100% after {full:.0f} s'); sys.exit(1 if full < took / 2 else 0)
