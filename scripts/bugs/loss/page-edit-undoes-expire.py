#!/usr/bin/env python3
# No faults. An upload on the page has a deadline, and is stopped. The user moves the deadline to 30 days with `expire`, and then chooses Edit only to lift the speed limit. The form
# is filled with the old deadline, and sending it sets that again, with no warning. The data is deleted at that deadline, and Bob exits 3.
# Right: the form shows the delivery's terms, or an untouched term stays (guide: "You have used ... `expire` ...: leaves that change"). CONTROL=1 chooses Resume.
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
if sp.run([B, 'dev', 'up', '--dir', W + '/net', '--relays', '3', '--users', 'alice,bob,carol,dave'], capture_output=True).returncode: bad('no network')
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
    def begun(s, number): s.until(number, lambda t: t.get('delivery') and t['done'] > 0); return s.stop(number)
p = Page('alice'); open(W + '/film', 'wb').write(os.urandom(3000000))
f = {'places': [{'text': W + '/film'}], 'keep': 86400, 'expires': 10, 'copies': 3, 'to': {'people': ['bob']}}
first = p.begun(p.api('send', dict(f, limit='4Mbit'))['number']); d, n = first['delivery'], first['number']
if first['state'] != 'stopped' or cli('alice', 'expire', d, '--expires', '30d').returncode: bad(first)
shown = p.api(f'transfers/{n}/form'); print('the form:', shown)
expires = next(v for k, v in {**shown, **(shown.get('terms') or {})}.items() if k.startswith('expires'))
if CONTROL: p.api(f'transfers/{n}/resume', {})
else: n = p.api('send', dict(f, expires=expires, replaces=n))['number']
row = p.over(n); print(row['state'], row.get('problem'), row.get('warnings'))
if row['state'] != 'done' or row['delivery'] != d: bad(row)
time.sleep(18); got = cli('bob', 'receive', d, '--out', W + '/in', '--timeout', '30s')
if got.returncode not in (0, 3): bad(got.stderr)
print('FAULT: the edit undid `expire`: ' + got.stderr.strip() if got.returncode else 'Bob has the files'); sys.exit(1 if got.returncode else 0)
