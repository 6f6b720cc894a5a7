#!/usr/bin/env python3
# On the page, a send is stopped part of the way. New delivery then sends from the same folder to the same person, and the stopped upload is cancelled for good, with no question:
#  title: the new one is refused with "That one stays as it is. To send this one too, tick Make a new delivery". Doing so cancels that one.
#  exclude: the new one leaves out the big file, to get the paperwork there first. The upload is cancelled at once, since "the source has changed", which it has not.
# Breaks U23 (transfers can be resumed), and the page's own words. Left over from P5. Right: a second delivery, or a question. CONTROL=1 sends the second from a copy of the folder.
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
p, lost = Page('alice'), []
for way, change in ('title', {'title': 'For the festival'}), ('exclude', {'exclude': ['*.mov']}):
    d = f'{W}/{way}'; os.mkdir(d); open(d + '/master.mov', 'wb').write(os.urandom(3000000)); open(d + '/notes.txt', 'w').write('notes')
    form = {'places': [{'text': d}], 'keep': 86400, 'copies': 3, 'to': {'people': ['bob']}}
    first = p.begun(p.api('send', dict(form, limit='4Mbit'))['number'])
    if first['state'] != 'stopped': bad(first)
    if CONTROL: form['places'] = [{'text': shutil.copytree(d, d + '2')}]
    row = p.over(p.api('send', dict(form, **change))['number'])
    if row['state'] == 'failed':
        print(way, 'is refused:', row['problem'])
        if 'stays as it is' in row['problem'].get('hint', ''): row = p.over(p.api('send', dict(form, **change, again=True, replaces=row['number']))['number'])
    standing = p.api('deliveries/' + first['delivery'])['standing']
    print(f'{way}: the new row is {row["state"]}, {row.get("warnings")}; the stopped upload is {standing}')
    if standing == 'cancelled': lost.append(way)
print('FAULT: a new delivery cancelled the stopped upload:' if lost else 'right', *lost); sys.exit(1 if lost else 0)
