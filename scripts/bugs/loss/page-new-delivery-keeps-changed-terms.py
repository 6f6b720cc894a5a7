#!/usr/bin/env python3
# On the page, a delivery goes to Bob with the default terms, and is given a short deadline on its own page. Later New delivery sends the same files to Bob, and its form
# shows "No deadline". The row says Done, "safe to go offline", but it is the first delivery, which the relays delete at the old deadline. Only a folded warning speaks of `baton expire`.
# Breaks guide.md, Use the web page ("What a form shows is what goes"; "with ... other terms, it is refused until you tick"), and C13. Left over from P6.
# Right: it is refused, or Bob can receive after that deadline. CONTROL=1 has the deadline in the first form instead, and then it is refused.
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
    def begun(s, number): s.until(number, lambda t: t.get('delivery') and t['done'] > 0); return s.stop(number)
    def standings(s, d): return {r.get('name'): r['standing'] for r in s.api('deliveries/' + d)['recipients']}
p = Page('alice'); open(W + '/master', 'wb').write(os.urandom(300000))
form = {'places': [{'text': W + '/master'}], 'keep': 86400, 'expires': 0, 'copies': 3, 'to': {'people': ['bob']}}
first = p.over(p.api('send', dict(form, expires=15 if CONTROL else 0))['number'])
if first['state'] != 'done': bad(first)
if not CONTROL and 'error' in p.api(f'deliveries/{first["delivery"]}/terms', {'expires': 15, 'keep': None}): bad('terms')
row = p.over(p.api('send', form)['number'])
if row['state'] != 'done': print('right: refused:', row['problem']); sys.exit(0)
time.sleep(20); got = cli('bob', 'receive', row['delivery'], '--out', W + '/in', '--timeout', '30s')
print(f'the form had no deadline; the row is done, {row["outcome"]}; 20 s later Bob\'s receive exits {got.returncode}: {got.stderr.strip()}')
sys.exit(0 if got.returncode == 0 else 1)
