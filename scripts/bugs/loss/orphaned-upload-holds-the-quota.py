#!/usr/bin/env python3
# No faults. Dana's quota has room for her film once. On the page she stops its upload, renders it again, and sends the same form. That takes over the stopped row, but leaves its upload,
# which has no row now and can never finish. The new send waits behind it for the quota, until it is dropped after 72 hours (S11, U5). Commit 0cd4c06 is right.
# Right: the send is done, as it is through Edit (CONTROL=1).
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
def render(): open(W + '/master', 'wb').write(os.urandom(12000000))
invite = sp.run([B, 'network', 'invite', '--dir', W + '/net', '--user', 'dana', '--quota', '20MB'], capture_output=True, text=True).stdout
if sp.run([B, 'join', '-'], input=invite, env=home('dana'), capture_output=True, text=True).returncode: bad('join')
if cli('dana', 'contact', 'add', 'bob', json.loads(cli('bob', 'id', '--json').stdout)['id']).returncode: bad('contact')
p = Page('dana'); render()
form = {'places': [{'text': W + '/master'}], 'keep': 86400, 'copies': 3, 'to': {'people': ['bob']}}
number = p.api('send', dict(form, limit='8Mbit'))['number']; p.until(number, lambda t: t.get('delivery') or t['state'] == 'failed'); time.sleep(2); stopped = p.stop(number)
if stopped['state'] != 'stopped': bad(stopped)
render(); number = p.api('send', dict(form, replaces=number if CONTROL else 0))['number']
for _ in range(40):
    time.sleep(1); row = next(t for t in p.rows() if t['number'] == number)
    if row['state'] not in ('running', 'queued'): break
print(f'the send is {row["state"]} ({row.get("waiting") or row.get("problem")}); the earlier upload is', p.api('deliveries/' + stopped['delivery'])['standing'], 'with', sum(t.get('delivery') == stopped['delivery'] for t in p.rows()), 'rows')
sys.exit(0 if row['state'] == 'done' else 1)
