package com.nivaro.velocity.objectstore;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import software.amazon.awssdk.services.s3.model.DeleteMarkerEntry;
import software.amazon.awssdk.services.s3.model.ListObjectVersionsResponse;
import software.amazon.awssdk.services.s3.model.ObjectVersion;

/** A deletion in a bucket with versioning only adds a marker. This removes the content behind it. */
final class VersionDeletion {
    private VersionDeletion() {}

    /** Spares a current version, because the object can have been created again. The markers are deleted last. */
    static void deleteVersions(Bucket bucket, String name) throws IOException {
        String key = bucket.prefix() + name;
        List<ListObjectVersionsResponse> pages = bucket.sendRequest(
                "list the versions of",
                name,
                client ->
                        client
                                .listObjectVersionsPaginator(
                                        request -> request.bucket(bucket.name()).prefix(key))
                                .stream()
                                .toList());
        List<String> versionIds = new ArrayList<>();
        pages.stream()
                .flatMap(page -> page.versions().stream())
                .filter(version -> version.key().equals(key) && Boolean.FALSE.equals(version.isLatest()))
                .map(ObjectVersion::versionId)
                .forEach(versionIds::add);
        pages.stream()
                .flatMap(page -> page.deleteMarkers().stream())
                .filter(marker -> marker.key().equals(key))
                .map(DeleteMarkerEntry::versionId)
                .forEach(versionIds::add);
        for (String versionId : versionIds) {
            bucket.sendRequest(
                    "delete a version of",
                    name,
                    client -> client.deleteObject(
                            request -> request.bucket(bucket.name()).key(key).versionId(versionId)));
        }
    }
}
