#!/usr/bin/env python3
# On the page one folder is sent to one house twice: "Picture" leaves out *.wav, and "Sound", a moment later, leaves out *.mov. Sound fails at once, as the same work is running.
# When Picture is done, the page deletes Sound's row, so the user comes back to one row, "Done. It is safe to go offline", and the sound was never sent.
# U23 (transfers outlast the page, and can be resumed); guide: "What a form shows is what goes". Right: Sound goes, or its row stays. CONTROL=1 sends Sound after Picture is done.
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
fill('film/cut.mov', 6000000); fill('film/mix.wav', 100000)
first = p.until(p.api('send', form(title='Picture', exclude=['*.wav']))['number'], lambda t: t['done'] > 0 and t.get('delivery'))
if CONTROL: p.over(first['number'])
second = p.api('send', form(title='Sound', exclude=['*.mov']))
if 'number' not in second: print('refused:', second); sys.exit(0)
row = p.over(second['number']); print('Sound at first:', row and (row['state'], row.get('problem')))
if p.over(first['number'])['state'] != 'done': bad('Picture')
time.sleep(1); rows = p.rows(); print('the rows in the end:', [(t['heading'], t['state']) for t in rows])
if any(t['heading'] == 'Sound' for t in rows): sys.exit(0)
print('FAULT: the row of Sound is gone, and the deliveries number', len(cli('alice', 'sent', '--json').stdout.splitlines())); sys.exit(1)
