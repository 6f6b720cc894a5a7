#!/usr/bin/env python3
# On the page, Alice sends a folder to a group, and revokes Carol. The group gains a member, and she sends the same form again. Carol gets the files, with no word of her revocation.
# The command refuses this (changed-group-regrants; S10; guide: "also once a group or list in the command has other members"). CONTROL=1 gives the group no new member.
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
os.makedirs(W + '/film'); open(W + '/film/cut.mov', 'w').write('film')
if cli('alice', 'group', 'add', 'houses', 'bob', 'carol').returncode: bad('group')
p = Page('alice'); form = {'places': [{'text': W + '/film'}], 'keep': 86400, 'expires': 0, 'copies': 3, 'to': {'people': ['@houses']}}
first = p.over(p.api('send', form)['number'])
if first['state'] != 'done' or cli('alice', 'revoke', first['delivery'], '--to', 'carol').returncode: bad(first)
if not CONTROL and cli('alice', 'group', 'add', 'houses', 'dave').returncode: bad('group')
second = p.api('send', form)
if 'number' not in second: print('refused:', second); sys.exit(0)
row = p.over(second['number']); print(json.dumps(row))
if row['state'] != 'done' or cli('carol', 'receive', row['delivery'], '--out', W + '/in', '--timeout', '30s').returncode: print('Carol stays revoked'); sys.exit(0)
print('FAULT: Carol has', os.listdir(W + '/in/film'), '; the row names her revocation:', 'revoked' in json.dumps(row)); sys.exit(1)
