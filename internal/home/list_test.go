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
	"$A\r$B\r":                                                 "A: B:",
	"$A, $B; $C":                                               "A: B: C:",
	"ann\nBe\u0301n\n@crew":                                    "A: B: A: C:",
	"# left out: $A\n\n$B\n\x1a":                               "B:",
	"```csv\nAnn Lee <$A>\nBen: $B\n```":                       "A:Ann_Lee B:Ben",
	"Reel 1\n\nRole\tName\tID\nmix\tAnn\t$A\n\t\t\n":           "A:Ann",
	"sep=;\nFirst name;Last name;Baton-ID\nAnn;Lee;$A":         "A:Ann_Lee",
	"#,Name,ID\n#1,\"Lee, Ann\",$A\n#,Name,ID\n#2,Ben,$B":      "A:Lee,_Ann B:Ben",
	"| name | id |\n|---|---|\n| Cat | $C |\n| ann | |":        "C:Cat A:",
	"name,note\nann,@crew is late":                             "A:",
	"name,id,md5\nAnn,$A," + strings.Repeat("0123456789", 4):   "A:Ann",
	"name,company,id\n,Acme,$C":                                "C:",
	"first name,last name,company,id\n,,Acme,$C":               "C:",
	"Ann,Acme,$A\n,Acme,$C":                                    "A:Ann C:",
	"nom;société;id\n;Acme;$C\nAnn;Acme;$A":                    "C: A:Ann",
	"name,id\n,Cat <$C>":                                       "C:Cat",
	"name,id\nAnn,$A\nANN,$A":                                  "A:Ann A:ANN",
	"name,id\nAnn,$A\nCat,$C\nBen,$A":                          "!line 4: \"Ben\" has the same id as \"Ann\" on line 2",
	"name,id\nAnn Lee,\nBen,$B":                                "!line 2",
	"name,id,role\n,,mix":                                      "!line 2: it has no id",
	"name,kennung,role\nAnn,$A,mix\nBen,Ben <$B>,\nCat <$C>,,": "A:Ann B:Ben C:Cat",
	"name,kennung,notes\nDana,pending,$C":                      "!line 2: its id stands under \"notes\"",
	"name,kennung,notiz\nDana,pending,boss: $C":                "!line 2: its id stands under \"notiz\"",
	"name,kennung,chef\nAnn,$A,\nDana,,$C":                     "!line 3: its id stands under \"chef\"",
	"name,id,type\nAnn,pending,contact\nBen,$B,staff":          "!line 2",
	"name,kennung,type\nAnn,pending,contact\nBen,$B,staff":     "!line 2",
	"To,\nname,kennung\nBen,$B":                                "B:Ben",
	"Contact,Jane,Tel,123\nname,id\nBen,$B":                    "B:Ben",
	"Ben <$B>; Eve <idzmhob3txmwfiihcj7wsm4y3>":                "!line 1",
	"Name,Address,\nZed,tbd,contact\nBen,$B,":                  "!line 2",
	"Role,Name,Address\nContact,Zed,tbd\nGrade,Ben,$B":         "!line 2",
	"Name,Address\nZed,tbd\nName,Address\nBen,$B":              "!line 2",
	"Name,ID\nZed,tbd\nName,ID,Role\nBen,$B,mix":               "!line 2",
	"Name,ID\nName,ID\nBen,$B":                                 "B:Ben",
	"Name,Spring mix,ID,42\nName,ID\nBen,$B":                   "B:Ben",
	"Recipients\nCompany,Contact,Address\nAcme,Ben,$B":         "B:Ben",
	"Contact,Jane\nName,Address\nBen,$B":                       "B:Ben",
	"Recipients,\nann,Bén":                                     "!line 2",
	"Name,\nann,late":                                          "!line 2",
	"Name,\nann,\nCat,$C":                                      "A: C:Cat",
	"Recipients\nann,$B":                                       "!line 2",
	"Recipients,\n$B,ann":                                      "!line 2",
	"ann  # was $B, stolen":                                    "!in a remark",
	"ann # stolen, was $B":                                     "!in a remark",
	"ann # $B":                                                 "!in a remark",
	"name,id\nCat (ask $A),":                                   "!in a remark",
	"name,id\nCat,pending [$A knows]":                          "!in a remark",
	"Cat: $A -> $C":                                            "!more than one id",
	"Cat <$C>, stolen: <$A>":                                   "!more than one id",
	"To: Ann <$A>, Ben <$B>":                                   "A:To:_Ann B:To:_Ann",
	"$A # mix\nCat (grade) <$C>":                               "A:#_mix C:Cat_(grade",
	"Ann ($A)\nBen #2 <$B>\nCat [ID: $C]":                      "A:Ann B:Ben_#2 C:Cat_[ID",
	"name,room,id\nAnn (mix,room # b,$A":                       "A:Ann_(mix",
	"name,id,mail\nBen,$B,identitypostproduction24@x.com":      "B:Ben",
	"name,id,site\nBen,$B,www.identitypostproduction24.com":    "B:Ben",
	"Ben <$B> b@x.com idzmhob3txmwfiihcj7wsm4y3...":            "!line 1",
	"Cat: $C (was $A, stolen)":                                 "!more than one id",
	"$C # $A":                                                  "!more than one id",
	"Cat,$C,do not use $A":                                     "!more than one id",
	"Cat <$C> was <$A>":                                        "!more than one id",
	"To: $A $B":                                                "A:To B:To",
	"Lee, Ann <$A>; Ben <$B>, $C":                              "A:Lee,_Ann B:Lee,_Ann C:Lee,_Ann",
	"name,id\nCat (ask $A),pending":                            "!line 2: its id does not stand under",
	"name,id\nCat <$C>,E12":                                    "C:Cat",
	"| Name | Room | ID |\n| Ben | #grade | `$B` |":            "B:Ben",
	"Name,Phone,ID\nBen,#N/A,Ben <$B>\nCat Lee,,cat: $C":       "B:Ben C:Cat_Lee",
	"Ann,#N/A,$A\nBen,https://x.com,$B":                        "A:Ann B:Ben",
	"Ben (Baton: $B)\nCat (public key: $C)":                    "B:Ben_(Baton C:Cat_(public_key",
	"Ben #grade <$B>\nCat - mix: $C":                           "B:Ben_#grade C:Cat_-_mix",
	"Ben (b@x.com, $B)":                                        "B:Ben_(b@x.com",
	"To: Ann <$A>; Cc: Ben <$B>":                               "A:To:_Ann B:To:_Ann",
	"- Ann-Marie Lee $A\nann lee <$B>":                         "A:Ann-Marie_Lee B:ann_lee",
	",name\n0,ann":                                             "A:",
	"Recipient,Role\nann,mix":                                  "A:",
	"name,manager\nann,Bén":                                    "A:",
	"Cat # 2026-12-01: was $B":                                 "!in a remark",
	"Cat # old key, $B":                                        "!in a remark",
	"Cat (old key, $B, stolen)":                                "!in a remark",
	"Cat# was $B":                                              "!in a remark",
	"Cat // was: $B":                                           "!in a remark",
	"Cat - was $B":                                             "!in a remark",
	"ann - was: $B":                                            "!someone other",
	"ann #was <$B>":                                            "!someone other",
	"\"# Ben, left\",$B":                                       "!in a remark",
	"name,id\n\"# Ben, left\",$B":                              "!in a remark",
	"name,id\nCat,pending - ask $B":                            "!in a remark",
	"name,id\nCat,ask Ben <$B>":                                "!in a remark",
	",Recipients,\n,ann,Bén":                                   "!line 2",
	",Recipients,\n,ann,$B":                                    "!line 2",
	"Recipients, reel 2\nann, Bén":                             "!line 2",
	"Recipients, reel 2\nann, $B":                              "!line 2",
	"anm\n$B":                                                  "!line 1",
	"$B,$TYPO":                                                 "!checksum",
	"name,id\nann,id123":                                       "!line 2",
	"$A\nann,$B":                                               "!line 2: \"ann\" stands for someone other",
	"name,id,manager\nAnn,$A,$B":                               "!more than one id",
	"$A\n\"Ben,$B\n$C":                                         "!line 2: a quotation mark",
	"$A\n#N/A;$B":                                              "!line 2: is that a comment",
	"$A\n# $SECRET":                                            "!line 2: that is a secret",
	"name,id\n":                                                "!names nobody",
	"PK\x03\x04\x00":                                           "!not text",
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
