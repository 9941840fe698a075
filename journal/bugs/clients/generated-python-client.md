# A generated Python client failed on successful answers

- **Found** by an independent test of the HTTP API.
- **How it showed.** A client from openapi-generator 7.16 failed 7 of 11 calls with "Field required". One from 7.27 worked.
- **Cause.** Six schemas had `properties` beside `allOf`, and that release of the generator does not read those members from an answer.
- **Fix.** Those properties are a further element of `allOf`, which describes the same answers. Clients from both releases now pass all 11 calls against real nodes.
- **Test.** `OpenApiTest.hasNoPropertiesBesideAllOfWhichSomeGeneratorsDrop` failed without the fix, and covers every schema.
- **Cost.** None.
