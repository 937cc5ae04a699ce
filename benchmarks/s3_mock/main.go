// A read-only S3 mock with the latency, bandwidth, tail and throttling of a cloud object store.
//
// Each directory in -root is a bucket. The files are indexed at the start, and must not change. Signatures
// are not checked. The mock prints its address, and GET /_statistics returns and resets its counters.
package main

import (
	"bytes"
	"encoding/json"
	"encoding/xml"
	"flag"
	"fmt"
	"io"
	"io/fs"
	"log"
	"math/rand/v2"
	"net"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"
)

const (
	pageKeyCount   = 1000
	burstSizeBytes = 256 << 10
)

var (
	root              = flag.String("root", ".", "the directory of buckets")
	address           = flag.String("address", "127.0.0.1:0", "the address to listen on")
	latency           = flag.Duration("latency", 25*time.Millisecond, "the time to the first byte")
	bytesPerSecond    = flag.Float64("bandwidth", 80e6, "bytes per second for each connection")
	tailFraction      = flag.Float64("tail-fraction", 0, "the fraction of requests that take -tail-latency")
	tailLatency       = flag.Duration("tail-latency", 2*time.Second, "the time to the first byte in the tail")
	slowDownFraction  = flag.Float64("slow-down-fraction", 0, "the fraction of requests that get 503 SlowDown")
	requestsPerSecond = flag.Float64("request-rate", 5500, "requests above this rate get 503 SlowDown, with a burst of 0.1 s")
	certificateFile   = flag.String("certificate", "", "serve HTTPS with the certificate and key in this PEM file")
)

type object struct {
	path, entityTag, listingXML string // The path is BUCKET/KEY.
	sizeBytes                   int64
}

type statistics struct {
	RequestCount       int   `json:"request_count"`
	SlowDownCount      int   `json:"slow_down_count"`
	SentBytes          int64 `json:"sent_bytes"`
	MaxConcurrentCount int   `json:"max_concurrent_count"`
}

type store struct {
	objects []object // Sorted by path.

	mutex           sync.Mutex // Guards the fields below.
	statistics      statistics
	concurrentCount int
	tokenCount      float64
	refillTime      time.Time
}

func indexObjects() (objects []object, err error) {
	err = fs.WalkDir(os.DirFS(*root), ".", func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		info, err := os.Stat(filepath.Join(*root, path))
		if err != nil {
			return err
		}
		_, key, _ := strings.Cut(path, "/")
		entityTag := fmt.Sprintf(`"%016x%016x"`, info.ModTime().UnixNano(), info.Size())
		listingXML := fmt.Sprintf(
			"<Contents><Key>%s</Key><LastModified>%s</LastModified><ETag>%s</ETag><Size>%d</Size></Contents>",
			escapeXML(key), "2027-01-01T00:00:00.000Z", strings.ReplaceAll(entityTag, `"`, "&quot;"), info.Size())
		objects = append(objects, object{path, entityTag, listingXML, info.Size()})
		return nil
	})
	slices.SortFunc(objects, func(a, b object) int { return strings.Compare(a.path, b.path) })
	return objects, err
}

func escapeXML(text string) string {
	var escaped strings.Builder
	xml.EscapeText(&escaped, []byte(text))
	return escaped.String()
}

func (s *store) findObject(path string) (index int, isFound bool) {
	return slices.BinarySearchFunc(s.objects, path, func(o object, path string) int { return strings.Compare(o.path, path) })
}

func (s *store) beginRequest() (isAdmitted bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.concurrentCount++
	s.statistics.RequestCount++
	s.statistics.MaxConcurrentCount = max(s.statistics.MaxConcurrentCount, s.concurrentCount)
	now, rate := time.Now(), *requestsPerSecond
	s.tokenCount, s.refillTime = min(rate/10, s.tokenCount+rate*now.Sub(s.refillTime).Seconds()), now
	if s.tokenCount < 1 || rand.Float64() < *slowDownFraction {
		s.statistics.SlowDownCount++
		return false
	}
	s.tokenCount--
	return true
}

func (s *store) endRequest(sentBytes int64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.concurrentCount--
	s.statistics.SentBytes += sentBytes
}

func (s *store) sendStatistics(response http.ResponseWriter) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	json.NewEncoder(response).Encode(s.statistics)
	s.statistics = statistics{}
}

func (s *store) ServeHTTP(response http.ResponseWriter, request *http.Request) {
	path, query := strings.TrimPrefix(request.URL.Path, "/"), request.URL.Query()
	if path == "_statistics" {
		s.sendStatistics(response)
		return
	}
	isAdmitted, delay, sentBytes := s.beginRequest(), *latency, int64(0)
	defer func() { s.endRequest(sentBytes) }()
	if rand.Float64() < *tailFraction {
		delay = *tailLatency
	}
	select {
	case <-time.After(delay):
	case <-request.Context().Done():
		return
	}
	switch index, isFound := s.findObject(path); {
	case !isAdmitted:
		sendError(response, http.StatusServiceUnavailable, "SlowDown")
	case query.Has("list-type"):
		s.sendListing(response, strings.TrimSuffix(path, "/")+"/", query)
	case isFound:
		sentBytes = sendObject(response, request, s.objects[index])
	default:
		sendError(response, http.StatusNotFound, "NoSuchKey")
	}
}

func sendError(response http.ResponseWriter, status int, code string) {
	response.WriteHeader(status)
	fmt.Fprintf(response, "<Error><Code>%s</Code></Error>", code)
}

func (s *store) sendListing(response http.ResponseWriter, bucket string, query url.Values) {
	prefix := bucket + query.Get("prefix")
	index, _ := s.findObject(max(prefix, bucket+query.Get("start-after")+"\x00"))
	if token, err := strconv.ParseUint(query.Get("continuation-token"), 10, 31); err == nil {
		index = int(token)
	}
	hasMoreKeys := func() bool { return index < len(s.objects) && strings.HasPrefix(s.objects[index].path, prefix) }
	body, keyCount := bytes.NewBufferString("<ListBucketResult>"), 0
	for ; keyCount < pageKeyCount && hasMoreKeys(); keyCount++ {
		name, _, isNested := strings.Cut(s.objects[index].path[len(prefix):], "/")
		if isNested && query.Get("delimiter") == "/" {
			fmt.Fprintf(body, "<CommonPrefixes><Prefix>%s/</Prefix></CommonPrefixes>", escapeXML(query.Get("prefix")+name))
			index, _ = s.findObject(prefix + name + "0") // "0" follows "/".
		} else {
			body.WriteString(s.objects[index].listingXML)
			index++
		}
	}
	if hasMoreKeys() {
		fmt.Fprintf(body, "<NextContinuationToken>%d</NextContinuationToken>", index)
	}
	fmt.Fprintf(body, "<KeyCount>%d</KeyCount><IsTruncated>%t</IsTruncated></ListBucketResult>", keyCount, hasMoreKeys())
	response.Header().Set("Content-Length", strconv.Itoa(body.Len()))
	sendBody(response, body, int64(body.Len()))
}

// parseRange returns the half-open range of a Range header: bytes=FIRST-LAST, bytes=FIRST- or bytes=-COUNT.
func parseRange(header string, sizeBytes int64) (start, end int64) {
	firstText, lastText, _ := strings.Cut(strings.TrimPrefix(header, "bytes="), "-")
	first, _ := strconv.ParseInt(firstText, 10, 64)
	last, _ := strconv.ParseInt(lastText, 10, 64)
	switch {
	case lastText == "":
		return first, sizeBytes
	case firstText == "":
		return max(0, sizeBytes-last), sizeBytes
	}
	return first, min(last+1, sizeBytes)
}

func sendObject(response http.ResponseWriter, request *http.Request, o object) (sentBytes int64) {
	if entityTag := request.Header.Get("If-Match"); entityTag != "" && entityTag != o.entityTag {
		sendError(response, http.StatusPreconditionFailed, "PreconditionFailed")
		return 0
	}
	file, err := os.Open(filepath.Join(*root, o.path))
	if err != nil {
		log.Fatal(err)
	}
	defer file.Close()
	start, end := parseRange(request.Header.Get("Range"), o.sizeBytes)
	response.Header().Set("ETag", o.entityTag)
	response.Header().Set("Last-Modified", "Fri, 01 Jan 2027 00:00:00 GMT")
	response.Header().Set("Content-Type", "application/octet-stream")
	response.Header().Set("Content-Length", strconv.FormatInt(end-start, 10))
	if request.Header.Get("Range") != "" {
		response.Header().Set("Content-Range", fmt.Sprintf("bytes %d-%d/%d", start, end-1, o.sizeBytes))
		response.WriteHeader(http.StatusPartialContent)
	}
	if request.Method == http.MethodHead {
		return 0
	}
	file.Seek(start, io.SeekStart)
	return sendBody(response, file, end-start)
}

// sendBody sends each burst at the time when its last byte is due at -bandwidth.
func sendBody(response http.ResponseWriter, body io.Reader, sizeBytes int64) (sentBytes int64) {
	for startTime := time.Now(); sentBytes < sizeBytes; {
		end := min(sentBytes+burstSizeBytes, sizeBytes)
		time.Sleep(time.Until(startTime.Add(time.Duration(float64(end) / *bytesPerSecond * float64(time.Second)))))
		if _, err := io.CopyN(response, body, end-sentBytes); err != nil {
			break
		}
		sentBytes = end
	}
	return sentBytes
}

func main() {
	flag.Parse()
	objects, err := indexObjects()
	if err != nil {
		log.Fatal(err)
	}
	listener, err := net.Listen("tcp", *address)
	if err != nil {
		log.Fatal(err)
	}
	fmt.Println(listener.Addr())
	server := http.Server{Handler: &store{objects: objects}, Protocols: new(http.Protocols)}
	server.ErrorLog = log.New(io.Discard, "", 0) // Clients abandon handshakes that they no longer need.
	server.Protocols.SetHTTP1(true)              // S3 has no HTTP/2.
	if *certificateFile != "" {
		log.Fatal(server.ServeTLS(listener, *certificateFile, *certificateFile))
	}
	log.Fatal(server.Serve(listener))
}
