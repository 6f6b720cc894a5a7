package home

import (
	"fmt"
	"strings"
	"testing"

	"baton/internal/core/fault"
	"baton/internal/core/identity"
)

var (
	ann, ben, cat = identity.FromSeed(identity.Seed{1}), identity.FromSeed(identity.Seed{2}), identity.FromSeed(identity.Seed{3})

	book    = Book{Contacts{"ann": ann.ID(), "Bén": ben.ID()}, Groups{"crew": {"ann", cat.ID().String()}}}
	spelled = strings.NewReplacer("$A", ann.ID().String(), "$B", ben.ID().String(), "$C", cat.ID().String(),
		"$TYPO", "x"+ann.ID().String()[1:], "$SECRET", ann.Secret())
	letters = map[identity.ID]string{ann.ID(): "A", ben.ID(): "B", cat.ID(): "C"}
)

// lists maps a file to its people, or to "!" and a part of its error.
var lists = map[string]string{
	// One entry a line.
	"$A\r$B\r":                        "A: B:",
	"ann\nBe\u0301n\n@crew":           "A: B: A: C:",
	"# left out: $A\n\n$B\n\x1a":      "B:",
	"```csv\nAnn Lee <$A>\n<$B>\n```": "A:Ann_Lee B:",
	"\"Lee, Ann\" <$A>\n\"Ko, Ben <$B>\"\nCat (grade) <$C>": "A:Lee,_Ann B:Ko,_Ben C:Cat_(grade)",
	"\"Ben #2\" <$B>\n3M <$C>":                              "B:Ben_#2 C:3M",
	"# crew\u2028ann\u2029Bén\u0085$C":                      "A: B: C:",
	",ann,,\n,,,\n\"$B\";\n\t@crew\t":                       "A: B: A: C:",
	"Reel 1\nID\nann\n$B\nID\nCat <$C>":                     "A: B: C:Cat",

	// Tables.
	"Reel 1\n\nRole\tName\tID\nmix\tAnn\t$A\n\t\t\n":         "A:Ann",
	"sep=;\nFirst name;Last name;Baton-ID\nAnn;Lee;$A":       "A:Ann_Lee",
	"#,Name,ID\n#1,\"Lee, Ann\",$A\n#,Name,ID\n#2,Ben,$B":    "A:Lee,_Ann B:Ben",
	"| name | id |\n|---|---|\n| Cat | $C |\n| | ann |":      "C:Cat A:",
	"Crew, reel 2, 12\" masters\nName;ID\nBen;$B":            "B:Ben",
	"Recipients\nContact,Jane,Tel,123\nname,id\nBen,$B":      "B:Ben",
	"IDs\nName,ID\nBen,$B":                                   "B:Ben",
	"Name,Spring mix,ID,42\nName,ID\nBen,$B":                 "B:Ben",
	"Ann's crew\nName,ID\nAnn Lee,$A":                        "A:Ann_Lee",
	"Annual crew list\nName,ID\nBen,$B":                      "B:Ben",
	"ID,Name,Baton ID\n17,Ben,$B":                            "B:Ben",
	",name,id\n0,Ben,$B,late":                                "B:Ben",
	"name,company,id\n,Acme,$C":                              "C:",
	"nom;société;id\n;Acme;$C\nAnn;Acme;$A":                  "C: A:Ann",
	"name,id\n,Cat <$C>\nBen Ko,Ben <$B>\nthe crew,@crew":    "C:Cat B:Ben_Ko A: C:",
	"name,id\nAnn,$A\nANN,$A":                                "A:Ann A:ANN",
	"name,id,manager\nCat,$C,ann":                            "C:Cat",
	"name,room,id\nAnn,#N/A,$A":                              "A:Ann",
	"name,id,notes\nAnn,$A,\"two\nlines\"\nBen,$B,":          "A:Ann B:Ben",
	"name,id,mail\nBen,$B,identitypostproduction24@x.com":    "B:Ben",
	"name,id,md5\nAnn,$A," + strings.Repeat("0123456789", 4): "A:Ann",

	// Lines that are neither.
	"$B\n$A, $C":                "!line 2: it has several cells",
	"$B\n$A $C":                 "!line 2: it has an id among other words",
	"Ann,$A":                    "!line 1: it has several cells",
	"ann, Cat <$C>":             "!line 1: it has several cells",
	"Ann <$A>; Ben <$B>":        "!line 1",
	"Ann <$A> Ben <$B>":         "!line 1",
	"$A <$B>":                   "!line 1",
	"Ben: $B":                   "!line 1: it has an id among other words",
	"ann\nann was $B":           "!line 2: it has an id among other words",
	"ann # was $B":              "!line 1",
	"$A # mix":                  "!line 1",
	"Cat (old key, $B, stolen)": "!line 1",
	"Cat <$C> left":             "!line 1",
	"ann #was <$B>":             "!line 1: is that a comment",
	"ann\n\"# Ko, Ben <$B>\"":   "!line 2: is that a comment",
	"ann\n// Ben <$B>":          "!line 2: is that a comment",
	"ann\n~~Ben~~ <$B>":         "!line 2: is that a comment",
	"Sent\tName\tID\n########\tBen\t$B\n1 May\tCat\t$C": "!line 2: is that a comment or a row",
	"Cat <ann>":              "!line 1",
	"ann <$B>":               "!line 1: \"ann\" is already your name for someone other",
	"anm\n$B":                "!line 1",
	"$B\n$TYPO":              "!line 2",
	"Recipients\nann":        "!line 1",
	"Names, reel 2\nann,Bén": "!line 2: it has several cells",
	"name,role\nann,mix":     "!line 2",
	"name,kennung\nBen,$B":   "!line 2",
	"ID\nann,Bén":            "!line 2",
	"ann\n```$B":             "!line 2",

	// Titles that name someone.
	"ann\nName,ID\nBen,$B":                          "!line 1: it names \"ann\"",
	"Reel 1\nAlso for ANN and Zed\nName,ID\nBen,$B": "!line 2: it names \"ann\"",
	"To @crew\nName,ID\nBen,$B":                     "!line 1: it names \"@crew\"",
	"Cat,$C\nName,ID\nBen,$B":                       "!line 1: it has an id",
	"$C\nID\n$B":                                    "!line 1: it has an id",

	// Rows whose id is missing, or is not the only one.
	"name,id\nann,\nBen,$B":                           "!line 2: it has nothing under \"id\"",
	"name,id\nAnn Lee\nBen,$B":                        "!line 2: it has nothing",
	"name,id,role\n,,mix":                             "!line 2: it has nothing",
	"name,id\nCat <$C>,":                              "!line 2: it has nothing",
	"name,id,type\nAnn,pending,contact\nBen,$B,staff": "!line 2",
	"name,id,type\nAnn,pending,key\nBen,$B,staff":     "!line 2",
	"name,id\nZed,ID?\nBen,$B":                        "!line 2",
	"Name,ID\nZed,tbd\nName,ID,Role\nBen,$B,mix":      "!line 2",
	"name,id,notes\nDana,pending,boss: $C":            "!line 2",
	"name,id\nCat,pending - ask $B":                   "!line 2",
	"name,id\nCat,ask Ben <$B>":                       "!line 2: it has two names",
	"Crew\nName,ID,,Name,ID\nCat,$C,,Ann Lee,ann":     "!line 2: two columns are headed \"ID\"",
	"Name,ID,Name,id\nCat,$C,Zed,":                    "!line 1: two columns are headed",
	"name,id\nann,id123":                              "!line 2",
	"name,id\nann,$B":                                 "!line 2: \"ann\" is already",
	"name,id\nAnn,$A,Bén":                             "!line 2: \"Bén\" may be one more person",
	"ID, reel 2\nann,Bén":                             "!line 2: \"Bén\" may be one more person",
	"ID,\nann,Bem":                                    "!line 2: \"Bem\" may be one more person",
	"name,id,manager\nAnn,$A,$B":                      "!line 2: it has an id that does not stand under",
	"name,id,notes\nAnn,$A,\"late\nBen,$B,early\"":    "!line 2: it has an id that does not stand under",
	"name,id\nAnn,$A\nCat,$C\nBen,$A":                 "!line 4: \"Ben\" has the same id as \"Ann\" on line 2",
	"Reel\nname,id\nAnn,$A\n\"Ben,$B\nCat,$C":         "!line 4: a quotation mark",
	"name,id\n\"# Ben, left\",$B":                     "!line 2: is that a comment",
	"name;id\n#N/A;$B":                                "!line 2: is that a comment",

	"$A\n# $SECRET":  "!line 2: that is a secret",
	"name,id\n":      "!names nobody",
	"PK\x03\x04\x00": "!not text",
}

func TestLists(t *testing.T) {
	for text, want := range lists {
		people, err := book.parseList(spelled.Replace(text))
		var got []string
		for _, person := range people {
			got = append(got, letters[person.ID]+":"+strings.ReplaceAll(person.Name, " ", "_"))
		}
		if cause, bad := strings.CutPrefix(want, "!"); bad != fault.Usage.Has(err) || bad && !strings.Contains(err.Error(), cause) || !bad && strings.Join(got, " ") != want {
			t.Errorf("%q gives %q and %v, want %s", text, got, err, want)
		}
	}
}

func TestAContactIsNeverTakenForAHeaderOrForCells(t *testing.T) {
	odd := Book{Contacts: Contacts{"key": ann.ID(), "R|D": ben.ID()}}
	if people, err := odd.parseList("key\nR|D"); !strings.Contains(fmt.Sprint(err), `line 1: it names "key"`) {
		t.Errorf("got %v and %v", people, err)
	}
	if people, err := odd.parseList("R|D"); err != nil || people[0].ID != ben.ID() {
		t.Errorf("got %v and %v", people, err)
	}
}

func TestAContactIsNeverTakenForAComment(t *testing.T) {
	odd := Book{Contacts: Contacts{"ann": ann.ID(), "#post": ben.ID()}}
	if people, err := odd.parseList("ann\n#post\n#crew"); err != nil || len(people) != 2 {
		t.Errorf("got %v and %v", people, err)
	}
}

func TestAnOldIDIsRefusedHoweverTheListSpellsItsName(t *testing.T) {
	rekeyed := Book{Contacts: Contacts{"Lee Ann": ann.ID(), "Müller": ann.ID(), "Möller": ben.ID(), "O'Brien": ann.ID()}}
	for _, name := range []string{`"Lee, Ann"`, "Lee\u00a0Ann", "Lee  Ann", "M\uFFFDller", "M?ller", "MÜLLER", "O’Brien"} {
		if _, err := rekeyed.parseList(spelled.Replace("Name,ID\n" + name + ",$C")); !strings.Contains(fmt.Sprint(err), "already your name") {
			t.Errorf("%s beside an old id gives %v", name, err)
		}
		if _, err := rekeyed.parseList(spelled.Replace("Name,ID\n" + name + ",$A")); err != nil {
			t.Errorf("%s beside the right id gives %v", name, err)
		}
	}
}

func TestNoOtherColumnStandsInForTheNames(t *testing.T) {
	for _, text := range []string{"Baton ID;Role\n$C;grade", "Role,Company,ID\ngrade,Acme,$C"} {
		people, err := book.parseList(spelled.Replace(text))
		if err != nil || len(people) != 1 {
			t.Fatalf("%q gives %v and %v, though it says whom to send to", text, people, err)
		}
		if added, err := (Contacts{}).Import(people); !strings.Contains(fmt.Sprint(err), "no Name column") {
			t.Errorf("importing %q gives %v and %v", text, added, err)
		}
	}
}

func TestImportNeverMovesAName(t *testing.T) {
	for _, person := range []Listed{{7, "ann", ben.ID(), ""}, {7, "", cat.ID(), ""}, {7, "M\uFFFDller", cat.ID(), ""}, {7, "\x1b[32mCat", cat.ID(), ""}} {
		if _, err := (Contacts{"ann": ann.ID()}).Import([]Listed{person}); !fault.Usage.Has(err) || !strings.HasPrefix(err.Error(), "line 7") {
			t.Errorf("importing %q gives %v", person.Name, err)
		}
	}
}

func TestImportNamesBothLinesOfANameThatIsUsedTwice(t *testing.T) {
	if _, err := (Contacts{}).Import([]Listed{{2, "Acme", ann.ID(), ""}, {5, "Acme", ben.ID(), ""}}); !strings.Contains(fmt.Sprint(err), "line 5: \"Acme\" has another id on line 2") {
		t.Error(err)
	}
}

func FuzzList(f *testing.F) {
	for text := range lists {
		f.Add(spelled.Replace(text))
	}
	f.Fuzz(func(t *testing.T, text string) {
		people, err := book.parseList(text)
		if (err == nil) != (len(people) > 0) || strings.Contains(fmt.Sprint(err), ann.Secret()) {
			t.Fatalf("got %v and %v", people, err)
		}
	})
}
