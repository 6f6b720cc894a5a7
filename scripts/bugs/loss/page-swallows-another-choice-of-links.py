#!/usr/bin/env python3
# On the page a folder with a shortcut to its media is sent with "Send only the shortcuts". While that runs, the user sees the slip, and sends the form again with "Send what they lead to".
# The page takes that form, shows one row, and ends with "Done. It is safe to go offline": the media never go. The other way round, files go that the last form left out.
# guide, Use the web page: "What a form shows is what goes". Right: the form is refused, or what it shows goes. CONTROL=1 stops the first upload before the second form.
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
if sp.run([B, 'dev', 'up', '--dir', W + '/net', '--relays', '3', '--users', 'alice,bob'], capture_output=True).returncode: bad('no network')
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
p = Page('alice'); os.makedirs(W + '/film')
def form(**more): return {'places': [{'text': W + '/film'}], 'keep': 86400, 'expires': 0, 'copies': 3, 'to': {'people': ['bob']}, 'limit': '1MB', **more}
def fill(path, size): open(f'{W}/{path}', 'wb').write(os.urandom(size))
def received(row):
    if cli('bob', 'receive', row['delivery'], '--out', f"{W}/in{row['number']}", '--timeout', '60s').returncode: bad('receive')
    return f"{W}/in{row['number']}/film"
os.makedirs(W + '/store'); fill('film/cut.mov', 6000000); fill('store/A001.mov', 100000); os.symlink('../store', W + '/film/media')
first = p.until(p.api('send', form(symlinks='keep'))['number'], lambda t: t['done'] > 0 and t.get('delivery'))
if CONTROL: p.api(f"transfers/{first['number']}/stop", {}); p.over(first['number'])
elif first['state'] != 'running': bad(first)
second = p.api('send', form(symlinks='follow'))
if 'number' not in second: print('refused:', second); sys.exit(0)
row = p.over(second['number']); print('the row of the second form:', row and (row['number'], row['state'], row.get('outcome') or row.get('problem')))
if row and row['state'] != 'done': sys.exit(0)
if row and os.path.exists(received(row) + '/media/A001.mov'): print('the media went'); sys.exit(0)
print('FAULT: the form that follows the shortcut is Done, and bob has signed for a dangling link'); sys.exit(1)
