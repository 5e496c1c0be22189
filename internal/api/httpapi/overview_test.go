package httpapi_test

import (
	"encoding/json"
	"errors"
	"net/http"
	"strconv"
	"testing"

	"github.com/chromedp/chromedp"

	"tidecast/internal/api/httpapi"
	"tidecast/internal/testkit/longtest"
	"tidecast/internal/testkit/meshtest"
)

func TestThePageFetchesLittleOfASiteOf6000AndFindsAnyTablet(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	whole, _ := json.Marshal(crowdOf(6000))
	tab := showing(t, func(w http.ResponseWriter, r *http.Request) {
		o := crowd()
		o.Tablets, o.Narrowest = nil, nil
		most, _ := strconv.Atoi(r.FormValue("most"))
		_ = json.Unmarshal(whole, &o)
		part, err := httpapi.ExcerptOf(&o, most, r.FormValue("state"), r.FormValue("name"), r.FormValue("sort"))
		text, _ := json.Marshal(part)
		if t.Logf("%s: %d bytes of %d", r.URL.RawQuery, len(text), len(whole)); err != nil || len(text) > 50_000 {
			t.Error("that is too much:", err)
		}
		_, _ = w.Write(text)
	})
	tab.Await("100 of 6,001 tablets", "Current 5,996", "Show 5,400 tablets", "Nothing has been heard of 1 tablet: Late.", "Reports have stopped from 1 tablet: "+markup)
	tab.Do(chromedp.Click("[data-sort=name]"))
	tab.Until(`/Boat 2\t[^]*Boat 21\t[^]*Équipe 9\t[^]*Équipe 10\t[^]*Équipe 100\t/.test(document.querySelector("#rows").innerText)`)
	tab.Do(chromedp.Click("#beyond"))
	tab.Await("100 of 5,400 tablets", "Équipe 601\t")
	tab.Type("#search", "equipe 5999")
	tab.Await("1 of 1 tablet", "Équipe 5999\tCurrent")
	tab.Type("#search", "lodz")
	tab.Await("1 of 1 tablet", "Łódź\tCurrent")
}

// A dispatcher may have the page show thousands of rows.
func TestTheOverviewIsCompressedForAClientThatTakesThat(t *testing.T) {
	t.Parallel()
	post := meshtest.Start(t, 3).Nodes[0]
	for _, plain := range []bool{false, true} {
		client := http.Client{Transport: &http.Transport{DisableCompression: plain, DisableKeepAlives: true}}
		request, _ := http.NewRequestWithContext(t.Context(), http.MethodGet, "http://"+post.HTTP+"/v1/overview?most=100", nil)
		answer, err := client.Do(request)
		if err != nil {
			t.Fatal(err)
		}
		var got struct{ Tablets []any }
		if err := errors.Join(json.NewDecoder(answer.Body).Decode(&got), answer.Body.Close()); err != nil || len(got.Tablets) != 2 || answer.Uncompressed == plain {
			t.Errorf("it gave %v and %v, and compressed is %t", got, err, answer.Uncompressed)
		}
	}
}
