package s3api

import "github.com/kavrel/kavrel/internal/model/object"

type attributesResponse struct {
	ETag         string `xml:",omitempty"`
	Checksum     *objectChecksum
	ObjectParts  *objectParts
	StorageClass string `xml:",omitempty"`
	ObjectSize   *int64
}

type objectParts struct {
	PartsCount int
	partPage
}

func getObjectAttributes(r *request) error {
	names := splitList(r.http.Header["X-Amz-Object-Attributes"]...)
	if len(names) == 0 {
		return object.ErrInvalidRequest.WithMessage("Header x-amz-object-attributes names no attribute.")
	}
	versionID, err := r.getVersionID()
	if err != nil {
		return err
	}
	page, result, err := r.queryParts(&object.PartsQuery{VersionID: versionID}, r.getHeader("X-Amz-Part-Number-Marker"), r.getHeader("X-Amz-Max-Parts"))
	if err != nil {
		return err
	}
	version := result.Version
	var response attributesResponse
	for _, name := range names {
		switch name {
		case "ETag":
			response.ETag = version.ETag
		case "Checksum":
			if version.Checksum.Algorithm != 0 {
				response.Checksum = new(newObjectChecksum(version.Checksum))
			}
		case "ObjectParts":
			if version.PartCount > 0 {
				response.ObjectParts = &objectParts{version.PartCount, page}
			}
		case "StorageClass":
			response.StorageClass = version.StorageClass.String()
		case "ObjectSize":
			response.ObjectSize = &version.Size
		default:
			return object.ErrInvalidArgument.WithMessage("Object attribute %q is unknown.", name)
		}
	}
	r.setHeader("Last-Modified", formatHTTPTime(version.ModifiedUnixMilli))
	r.setHeader(versionIDHeader, formatVersionID(r.bucket, version))
	return r.writeXML("GetObjectAttributesResponse", response)
}
