# A response header that was too large showed as a block

**Found by** an independent tester (a model), as a lead.

**How it showed.** A servlet set a header of 10 KB, which is past Tomcat's limit on HTTP/1.1. A plain caller got Tomcat's 500, and a service got "blocked by policy" with an audit record.

**Cause.** Tomcat finds out only as it writes the headers. It then drops them all, the label too, and answers by itself.

**Fix.** If the first write fails so and nothing has left, the filter sends an empty 500 under the label that it has just checked, and logs Tomcat's error. The Servlet API counts a response as committed once its declared length is buffered, so this asks Tomcat's own.
To take an unlabelled 500 for public would have been simpler, but the size of a header can tell of a secret.

**Cost.** None on a response that fits. Such a failure gets no error page.

**Test.** `AsWithoutTheFilterTest.aHeaderThatIsTooLargeForTomcatIsAFailureAndNoBlock`.
