#!/usr/bin/env python3
# No faults. On the page an upload is stopped, the file is rendered again, and the same form is sent. That delivery is handed off; Alice cancels the leftover upload, and revokes Carol.
# The same form, or the same `baton send`, then makes a second delivery with no question, and Carol gets the files (S8, S10). Commit 0cd4c06 is right.
# Right: it is the same delivery, and Carol stays revoked, as with no stopped upload before it (CONTROL=1). CLI=1 repeats it with the command.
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
p = Page('alice'); render()
form = {'places': [{'text': W + '/master'}], 'keep': 86400, 'copies': 3, 'to': {'people': ['bob', 'carol']}}
if not CONTROL:
    number = p.api('send', dict(form, limit='8Mbit'))['number']; p.until(number, lambda t: t.get('delivery')); time.sleep(2); stopped = p.stop(number)
    if stopped['state'] != 'stopped': bad(stopped)
    render()
sent = p.over(p.api('send', form)['number'])
if sent['state'] != 'done': bad(sent)
if not CONTROL: print('the stopped upload is', p.api('deliveries/' + stopped['delivery'])['standing'], 'with', sum(t.get('delivery') == stopped['delivery'] for t in p.rows()), 'rows'); cli('alice', 'cancel', stopped['delivery'])
if cli('alice', 'revoke', sent['delivery'], '--to', 'carol').returncode: bad('revoke')
if os.environ.get('CLI'): again = json.loads(cli('alice', 'send', W + '/master', '--to', 'bob,carol', '--json').stdout.splitlines()[-1])
else: again = p.over(p.api('send', form)['number'])
same = again.get('delivery') == sent['delivery']; print('the repeat is', again.get('state'), 'as the same delivery' if same else 'as another delivery', again.get('warnings'))
if not same and again.get('delivery') and cli('carol', 'receive', again['delivery'], '--out', W + '/carol', '--timeout', '30s').returncode == 0: print('FAULT: Carol is revoked, and has the files'); sys.exit(1)
print('Carol gets nothing')
