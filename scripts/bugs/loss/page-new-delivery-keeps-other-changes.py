#!/usr/bin/env python3
# More ways in which New delivery on the page says Done of an earlier delivery that is not as its form shows (guide, Use the web page: "What a form shows is what goes"; "with ... other terms, it is refused"):
#  stopped: an upload is stopped, and given a deadline on its own page. A new form with no deadline finishes it, and the data is deleted at that deadline.
#  widened: a delivery for europe only is widened to asia. A new form for europe only is Done with that delivery, which asia may hold.
#  back:    a delivery with a deadline is edited to have none, and then given its first deadline again. A new form with no deadline is Done, and the data is deleted.
# Right: it is refused, or is as the form shows. CONTROL=1 changes nothing on the delivery's own page. Left over from page-new-delivery-keeps-changed-terms.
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
if sp.run([B, 'dev', 'up', '--dir', W + '/net', '--relays', '9', '--users', 'alice,bob,carol,dave'], capture_output=True).returncode: bad('no network')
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
p, wrong, deadlines = Page('alice'), [], {}
def form(name, size=300000, **more):
    open(f'{W}/{name}', 'wb').write(os.urandom(size))
    return {'places': [{'text': f'{W}/{name}'}], 'keep': 86400, 'expires': 0, 'copies': 3, 'to': {'people': ['bob']}, **more}
def change(d, *args):
    if not CONTROL and cli('alice', args[0], d, *args[1:]).returncode: bad(args)
def anew(way, f):
    row = p.over(p.api('send', f)['number']); print(way, row['state'], row.get('problem') or row.get('warnings'))
    return row['delivery'] if row['state'] == 'done' else None

f = form('stopped', 3000000); first = p.begun(p.api('send', dict(f, limit='4Mbit'))['number'])
if first['state'] != 'stopped': bad(first)
change(first['delivery'], 'expire', '--expires', '15s'); deadlines['stopped'] = anew('stopped', f)

f = form('widened', holders={'regions': ['europe']}); first = p.over(p.api('send', f)['number'])
if first['state'] != 'done': bad(first)
change(first['delivery'], 'widen', '--regions', 'asia')
if (d := anew('widened', f)) and 'asia' in json.dumps(json.loads(cli('alice', 'status', d, '--json').stdout)['held_only_on']): wrong.append('widened')

f = form('back'); first = p.over(p.api('send', dict(f, expires=15))['number'])
if first['state'] != 'done' or cli('alice', 'send', W + '/back', '--to', 'bob').returncode: bad(first)
change(first['delivery'], 'expire', '--expires', '15s'); deadlines['back'] = anew('back', f)

time.sleep(22)
wrong += [way for way, d in deadlines.items() if d and cli('bob', 'receive', d, '--out', W + '/in', '--timeout', '30s').returncode == 3]
print('FAULT: the row is Done with other terms than its form:' if wrong else 'right', *wrong); sys.exit(1 if wrong else 0)
