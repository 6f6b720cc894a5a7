#!/usr/bin/env python3
# On the page, a film is handed off to Carol with a deadline. A send of it to Bob is stopped, and edited to go to Carol. The edit is refused ("has other terms"), but it has
# already cancelled the stopped upload, with no word or warning. Edit back to Bob uploads everything again.
# Breaks guide.md, Use the web page ("Edit keeps a stopped upload unless you change its files, title, note or copies, or untick a region").
# Right: a refused edit cancels nothing. CONTROL=1 has no earlier delivery to Carol.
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
p = Page('alice'); open(W + '/master', 'wb').write(os.urandom(3000000))
form = {'places': [{'text': W + '/master'}], 'keep': 86400, 'copies': 3}
if not CONTROL and p.over(p.api('send', dict(form, to={'people': ['carol']}, expires=86400))['number'])['state'] != 'done': bad('the first send')
first = p.begun(p.api('send', dict(form, to={'people': ['bob']}, limit='4Mbit'))['number'])
if first['state'] != 'stopped': bad(first)
row = p.over(p.api('send', dict(form, to={'people': ['carol']}, replaces=first['number']))['number'])
standing = p.api('deliveries/' + first['delivery'])['standing']
print(f'the edit is {row["state"]}, {row.get("problem")}, warnings {row.get("warnings")}; the stopped upload is {standing}')
sys.exit(1 if row['state'] == 'failed' and standing == 'cancelled' else 0)
